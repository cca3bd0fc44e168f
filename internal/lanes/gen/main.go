// Gen writes the assembly of package lanes. It is a module of its own, so that
// programs which use Kestrel do not depend on avo.
//
// Nothing here has to be trusted: the package's tests prove the arithmetic from the text that is written.
package main

import (
	"log"
	"os"
	"strings"

	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// The layout of an element in memory is the same for every instruction set: see lanes.element.
const (
	lanes       = 8
	rowSize     = 8 * lanes // one limb of every lane
	rows        = 5
	limbBits    = 51
	elementSize = rows * rowSize
)

func main() {
	asm.ConstraintExpr("!purego")
	switch part := os.Args[len(os.Args)-1]; part {
	case "ifma":
		curveKernels("IFMA", zmm, ifma{})
	case "avx2":
		curveKernels("AVX2", ymm, avx2{})
	case "sha2":
		sha512Kernel()
		sha512KernelAVX2()
		sha256Kernel()
	default:
		log.Fatal("usage: gen -out FILE ifma|avx2|sha2")
	}
	asm.Generate()
}

func curveKernels(suffix string, v vectors, m multiplier) {
	for _, f := range formulas {
		f.emit(suffix, v, m)
	}
	gatherKernel(suffix, v)
	scatterKernel(suffix, v)
	spreadKernel(suffix, v)
	fileKernel(suffix, v)
	pickKernel(suffix, v)
}

// begin starts a function whose parameters are pointers and then integers, and loads them all.
func begin(name string, pointers []string, integers ...string) (loaded []reg.Register) {
	signature := strings.Join(pointers, ", ") + " *byte"
	for _, integer := range integers {
		signature += ", " + integer + " int"
	}
	asm.TEXT(name, 0, "func("+signature+")")
	for _, parameter := range append(pointers, integers...) {
		loaded = append(loaded, asm.Load(asm.Param(parameter), asm.GP64()))
	}
	return loaded
}

func end() {
	asm.VZEROUPPER()
	asm.RET()
}

func at(base reg.Register, offset int) operand.Mem { return operand.Mem{Base: base, Disp: offset} }

var tables = map[string]operand.Mem{}

// table returns the address of constant words, which are written the first time that they are named.
func table(name string, words ...uint64) operand.Mem {
	if _, written := tables[name]; !written {
		tables[name] = asm.GLOBL(name, asm.RODATA|asm.NOPTR)
		for i, word := range words {
			asm.DATA(8*i, operand.U64(word))
		}
	}
	return tables[name]
}

// instruction takes its operands in Go's order, with the result last.
type instruction func(...operand.Op)

// vectors is a size of register, and the instructions whose names depend on it.
type vectors struct {
	size, count             int
	spec                    reg.Spec
	virtual                 func() reg.VecVirtual
	move, and               instruction
	repeat, insert, extract instruction // of 16 bytes
}

var (
	zmm = vectors{
		size: 64, count: 32, spec: reg.S512, virtual: asm.ZMM,
		move: asm.VMOVDQU64, and: asm.VPANDQ, repeat: asm.VBROADCASTI32X4, insert: asm.VINSERTI32X4, extract: asm.VEXTRACTI32X4,
	}
	ymm = vectors{
		size: 32, count: 16, spec: reg.S256, virtual: asm.YMM,
		move:    func(o ...operand.Op) { asm.VMOVDQU(o[0], o[1]) },
		and:     func(o ...operand.Op) { asm.VPAND(o[0], o[1], o[2]) },
		repeat:  func(o ...operand.Op) { asm.VBROADCASTI128(o[0], o[1]) },
		insert:  func(o ...operand.Op) { asm.VINSERTI128(o[0], o[1], o[2], o[3]) },
		extract: func(o ...operand.Op) { asm.VEXTRACTI128(o[0], o[1], o[2]) },
	}
)
