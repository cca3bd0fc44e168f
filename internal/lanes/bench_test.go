package lanes

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
)

// fares returns signatures with the sizes of payments, each by a new key, or of tickets, which have two by each.
func fares(count int, tickets bool) []signed {
	f := newForge(1, 0)
	points := f.points(2*count, false)
	cases := make([]signed, count)
	for i := range cases {
		cases[i] = sign(&points[2*i], &points[2*i+1], f.draw(123))
		if tickets && i%2 == 1 {
			cases[i] = sign(&points[2*i-2], &points[2*i+1], f.draw(46))
		}
	}
	return cases
}

func perSignature(b *testing.B, name string, cases []signed, passes func(*work) bool) {
	b.Run(fmt.Sprintf("%s/%d", name, len(cases)), func(b *testing.B) {
		var w work
		passes(w.load(cases)) // so that its memory has grown
		b.ReportAllocs()
		for b.Loop() {
			if !passes(w.load(cases)) {
				b.Fatal("a wrong verdict")
			}
		}
		b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*len(cases)), "µs/signature")
	})
}

func BenchmarkVerify(b *testing.B) {
	for _, kind := range []string{"payments", "tickets", "forged", "spoiled", "each"} {
		cases := fares(8192, kind == "tickets")
		want := slices.Repeat([]bool{true}, len(cases))
		for i := range cases {
			if kind == "forged" && i == 0 || kind == "spoiled" {
				cases[i].message = nil
				want[i] = false
			}
		}
		for _, m := range methods {
			for _, size := range []int{1, 2, 4, 8, 16, 32, 64, 256, 2048, 5600, 8192} {
				perSignature(b, kind+"/"+m.name, cases[:size], func(w *work) bool {
					return slices.Equal(w.verify(m, kind != "each"), want[:size])
				})
			}
		}
	}
}

// BenchmarkStage times the parts of a verdict. Each includes copying the signatures in.
func BenchmarkStage(b *testing.B) {
	cases := fares(5600, false) // a full batch
	perSignature(b, "copy", cases, func(*work) bool { return true })
	perSignature(b, "equation", cases, func(w *work) bool {
		_, ok := w.equation(&byteWindow.bias)
		return ok
	})
	terms, _ := new(work).load(cases).equation(&byteWindow.bias)
	for _, m := range methods {
		perSignature(b, "hash/"+m.name, cases, func(w *work) bool {
			w.hash(m)
			return true
		})
		if m.kernels == nil {
			continue
		}
		perSignature(b, "decode/"+m.name, cases, func(w *work) bool { return w.curveOf(m).decodeAll(terms) })
		for _, size := range []int{64, 96, 128, 256, 384, 1024, 2048, 5600} {
			for _, window := range windows {
				perSignature(b, fmt.Sprintf("window%d/%s", window.bits, m.name), cases[:size], func(w *work) bool {
					w.hash(m)
					return w.holdsInLanes(m, window)
				})
			}
		}
	}
}

func BenchmarkSum256(b *testing.B) {
	const length = 65
	for _, count := range []int{fewestHashes, Hashes, 4 * Hashes} {
		digests := make([][sha256.Size]byte, count)
		messages := newForge(1, 0).draw(count * length)
		b.Run(fmt.Sprint("together/", count), func(b *testing.B) {
			for b.Loop() {
				Sum256(digests, messages)
			}
		})
		b.Run(fmt.Sprint("library/", count), func(b *testing.B) {
			for b.Loop() {
				for i := range digests {
					digests[i] = sha256.Sum256(messages[i*length:][:length])
				}
			}
		})
	}
}

func BenchmarkKernel(b *testing.B) {
	for _, m := range methods {
		if m.kernels == nil {
			continue
		}
		c := new(work).curveOf(m)
		run := func(name string, kernel func()) {
			b.Run(name+"/"+m.name, func(b *testing.B) {
				for b.Loop() {
					kernel()
				}
			})
		}
		run("squares", func() { c.square(&c.decoding.c[0], &c.decoding.c[0], stride) })
		run("addAffine", func() { c.addAffine(&c.total, &c.total, &c.addend) })
		run("addPoints", func() { c.addPoints(&c.total, &c.total, &c.running) })
		run("double", func() { c.double(&c.total, &c.total) })
	}
}
