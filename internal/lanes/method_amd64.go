//go:build !purego

package lanes

import "golang.org/x/sys/cpu"

func vectorMethods() (found []*method) {
	avx512 := cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512VL
	if avx512 && cpu.X86.HasAVX512IFMA {
		found = append(found, &method{name: "ifma", kernels: &ifma, avx512: true, eachFrom: 2, sumFrom: 9, leastPart: 64})
	}
	if cpu.X86.HasAVX2 && cpu.X86.HasFMA {
		// Behind IFMA only the tests use it, and they are to try both ways to hash.
		found = append(found, &method{name: "avx2", kernels: &avx2, avx512: avx512 && len(found) == 0, eachFrom: 11, sumFrom: 11, leastPart: 8})
	}
	return found
}

var ifma = kernels{
	add: addIFMA, subtract: subtractIFMA, multiply: multiplyIFMA, square: squareIFMA,
	addPoints: addPointsIFMA, addAffine: addAffineIFMA, double: doubleIFMA, extend: extendIFMA,
	gather: gatherIFMA, scatter: scatterIFMA, spread: spreadIFMA, file: fileIFMA, pick: pickIFMA,
}

var avx2 = kernels{
	add: addAVX2, subtract: subtractAVX2, multiply: multiplyAVX2, square: squareAVX2,
	addPoints: addPointsAVX2, addAffine: addAffineAVX2, double: doubleAVX2, extend: extendAVX2,
	gather: gatherAVX2, scatter: scatterAVX2, spread: spreadAVX2, file: fileAVX2, pick: pickAVX2,
}

func addIFMA(out, a, b *element, n int)
func subtractIFMA(out, a, b *element, n int)
func multiplyIFMA(out, a, b *element, n int)
func squareIFMA(out, a *element, n int)
func addPointsIFMA(out, p, q *point)
func addAffineIFMA(out, p *point, q *affine)
func doubleIFMA(out, p *point)
func extendIFMA(out *point, q *affine)
func fileIFMA(records *[width]record, from *affine)
func pickIFMA(out *affine, records *record, now, soon *step)
func gatherIFMA(p *point, singles *[width]*single)
func scatterIFMA(p *point, singles *[width]*single)
func spreadIFMA(out *affine, from *decoded, lane, negate int)

func addAVX2(out, a, b *element, n int)
func subtractAVX2(out, a, b *element, n int)
func multiplyAVX2(out, a, b *element, n int)
func squareAVX2(out, a *element, n int)
func addPointsAVX2(out, p, q *point)
func addAffineAVX2(out, p *point, q *affine)
func doubleAVX2(out, p *point)
func extendAVX2(out *point, q *affine)
func fileAVX2(records *[width]record, from *affine)
func pickAVX2(out *affine, records *record, now, soon *step)
func gatherAVX2(p *point, singles *[width]*single)
func scatterAVX2(p *point, singles *[width]*single)
func spreadAVX2(out *affine, from *decoded, lane, negate int)

//go:noescape
func startSHA512(state *[8][width]uint64)

//go:noescape
func blockSHA512(state *[8][width]uint64, blocks *[width]*[128]byte)

//go:noescape
func blockSHA512AVX2(state *[8][width]uint64, blocks *[width]*[128]byte)

// sumSHA256 hashes 1 to 16 messages that lie end to end, each in the first blocks of a frame, after so many leading bytes of that.
// It reads them all before it writes any digest.
//
//go:noescape
func sumSHA256(digests, messages *byte, frame *frame, blocks, lead, length, count int)
