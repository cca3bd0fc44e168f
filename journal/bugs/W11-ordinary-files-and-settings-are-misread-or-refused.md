# W11: ordinary files and settings are misread or refused

Open. No fix has been tried.

## How it showed

In an internal review, `--deadline 0600` was 384, and `replay --export` replaced a link. A list with a heading on two lines, or the title Metro, was refused.

## Cause

pflag reads numbers in base 0. An export is renamed over its path. `findHeader` reads lines and not records, and takes a development name in a title for an account.

## Tests

`TestAWrappedHeadingOrAPlainTitleIsRead`, marked, shows the lists.
