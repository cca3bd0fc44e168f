# 093: gonum/plot or our own SVG for a drill's plots?

**This still holds.**

## The problem

A drill's report has three or four plots of lines over time, with faults marked on them. `lab/drill/report` writes their SVG by hand, and `gonum/plot` is the usual library for that.

## The options

We drew the same plots with `gonum/plot` v0.17.0, and ran `kestrel-lab drill reorg --scale 0.002 --block-time 250ms` with each. The commit is
"report: draw the plots with gonum/plot", and the next one takes it out.

| | Our own | gonum/plot |
| --- | --- | --- |
| Lines of our code that draw | 282 | 263 |
| Modules linked into `kestrel-lab` | 43 | 51 |
| Size of `kestrel-lab` | 41.5 MB | 49.5 MB |
| Size of that drill's `report.html` | 39 KB | 99 KB |

The library replaces the ticks and the mapping from values to pixels, which are the easy part. We still had to write the rest. It takes no NaN or infinity, so lines must be cut at their gaps and clamped.
It has no labelled rule, so marks and the placing of their labels need a plotter of our own. It draws every point, where ours leaves out those within a pixel of the last.

We looked at both pages in a browser. With the library an axis of 45 seconds got three labels, where ours has five. Its legend is a column: we put it beside the plot, so as not to cover the lines, and there it takes a fifth of the
width and cuts off the longest label. Both could be mended, with more than the 19 lines that were saved.

## The choice

Our own stays. Eight more modules, among them a PDF writer and a LaTeX parser, would buy 19 lines. If a report ever needs another kind of plot, such as a histogram or a heat map, the commit above is the place to start.
