package main

import (
	"fmt"
	"slices"

	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// program is straight-line code over vectors of 64-bit words. It assigns the vector
// registers itself, because the formulas need more than there are, and avo does not spill.
type program struct {
	vectors   vectors
	steps     []step
	constants map[uint64]*value

	now       int      // the step that is being given registers
	holders   []*value // by register
	stack     reg.Register
	slots     int
	freeSlots []operand.Op
	code      []func()
}

// value is a vector that is computed once.
type value struct {
	home    operand.Op // where memory holds it, if it does
	spilled bool       // home is a slot on the stack
	uses    []int      // the steps that read it
	double  *value     // the same number, as a double
}

func (v *value) nextUse(now int) int {
	next, _ := slices.BinarySearch(v.uses, now)
	return v.uses[next]
}

type step struct {
	instruction instruction
	form        form
	fixed       operand.Op // a shift's count, or an address
	in          []*value
	out         *value
}

// form is the operands that a step has, in Go's order.
type form int

const (
	ordered      form = iota // in[1], in[0], out; the first may be in memory
	commutative              // the same, or the other way round
	accumulating             // the same, where out takes the register of in[2]
	unary                    // fixed, in[0] if there is one, out
	zeroing                  // out, out, out
	storing                  // in[0], fixed
)

func newProgram(v vectors) *program {
	return &program{vectors: v, constants: map[uint64]*value{}, holders: make([]*value, v.count), stack: asm.GP64()}
}

func (p *program) append(s step) *value {
	for _, v := range s.in {
		v.uses = append(v.uses, len(p.steps))
	}
	s.out = new(value)
	p.steps = append(p.steps, s)
	return s.out
}

func (p *program) constant(n uint64) *value {
	if p.constants[n] == nil {
		p.constants[n] = p.broadcast(n)
	}
	return p.constants[n]
}

// broadcast loads a constant afresh, for an instruction that will overwrite it.
func (p *program) broadcast(n uint64) *value {
	return p.append(step{instruction: asm.VPBROADCASTQ, form: unary, fixed: table(fmt.Sprintf("word%x", n), n)})
}

func (p *program) commutative(i instruction, a, b *value) *value {
	return p.append(step{instruction: i, form: commutative, in: []*value{a, b}})
}

// add takes nil for a sum that is still empty.
func (p *program) add(sum, b *value) *value {
	if sum == nil {
		return b
	}
	return p.commutative(asm.VPADDQ, sum, b)
}

// accumulate adds half of a product to a sum, which may be nil, and may not be used again.
func (p *program) accumulate(half instruction, sum, a, b *value) *value {
	if sum == nil {
		sum = p.append(step{instruction: asm.VPXORQ, form: zeroing})
	}
	return p.append(step{instruction: half, form: accumulating, in: []*value{a, b, sum}})
}

func (p *program) ordered(i instruction, a, b *value) *value {
	return p.append(step{instruction: i, form: ordered, in: []*value{a, b}})
}

func (p *program) lowBits(a *value, bits int) *value {
	return p.commutative(p.vectors.and, a, p.constant(1<<bits-1))
}

func (p *program) shiftRight(a *value, bits int) *value {
	return p.append(step{instruction: asm.VPSRLQ, form: unary, fixed: operand.U8(bits), in: []*value{a}})
}

func (p *program) shiftLeft(a *value, bits int) *value {
	return p.append(step{instruction: asm.VPSLLQ, form: unary, fixed: operand.U8(bits), in: []*value{a}})
}

func (p *program) store(a *value, to operand.Mem) {
	p.append(step{instruction: p.vectors.move, form: storing, fixed: to, in: []*value{a}})
}

// allocate turns the steps into code, and sets up an aligned stack for what that spills.
func (p *program) allocate() {
	for now, s := range p.steps {
		p.now = now
		p.plan(s.instruction, p.operands(now, s)...)
	}
	if size := p.vectors.size; p.slots > 0 {
		asm.LEAQ(asm.AllocLocal((p.slots+1)*size).Offset(size-1), p.stack)
		asm.ANDQ(operand.I8(-size), p.stack)
	}
}

func (p *program) emit() {
	for _, emit := range p.code {
		emit()
	}
}

func (p *program) plan(i instruction, operands ...operand.Op) {
	p.code = append(p.code, func() { i(operands...) })
}

// operands brings a step's inputs to where it needs them, and finds a register for its result.
func (p *program) operands(now int, s step) (operands []operand.Op) {
	if s.form == commutative && !p.held(s.in[0]) && p.held(s.in[1]) {
		slices.Reverse(s.in)
	}
	for i, v := range s.in {
		// With few registers, a load would only push out something else that is needed.
		if i == 1 && !p.held(v) && (v.uses[len(v.uses)-1] == now || p.vectors.count <= 16) {
			operands = append(operands, v.home)
			continue
		}
		if !p.held(v) {
			p.plan(p.vectors.move, v.home, p.assign(v, s.in))
		}
		operands = append(operands, p.register(v))
	}
	if s.form == accumulating {
		p.holders[slices.Index(p.holders, s.in[2])] = s.out
	}
	for _, v := range s.in {
		if v.uses[len(v.uses)-1] == now && p.held(v) {
			p.holders[slices.Index(p.holders, v)] = nil
		}
	}
	// Not sooner, or making room for the result could overwrite an input.
	defer p.releaseSlots(now, s.in)

	switch s.form {
	case storing:
		return append(operands, s.fixed)
	case accumulating:
		return []operand.Op{operands[1], operands[0], operands[2]}
	case zeroing:
		return slices.Repeat([]operand.Op{p.assign(s.out, nil)}, 3)
	case unary:
		return append(slices.Insert(operands, 0, s.fixed), p.assign(s.out, nil))
	}
	return []operand.Op{operands[1], operands[0], p.assign(s.out, nil)}
}

func (p *program) held(v *value) bool { return slices.Contains(p.holders, v) }

func (p *program) register(v *value) operand.Op {
	return reg.Vector.Lookup(reg.Index(slices.Index(p.holders, v)), p.vectors.spec)
}

// assign gives v a register. If none is free, it spills the value that is needed last, other than those to keep.
func (p *program) assign(v *value, keep []*value) operand.Op {
	var victim *value
	if !p.held(nil) {
		for _, holder := range p.holders {
			if !slices.Contains(keep, holder) && (victim == nil || holder.nextUse(p.now) > victim.nextUse(p.now)) {
				victim = holder
			}
		}
		p.spill(victim)
	}
	p.holders[slices.Index(p.holders, victim)] = v
	return p.register(v)
}

func (p *program) spill(v *value) {
	if v.home != nil {
		return
	}
	if len(p.freeSlots) == 0 {
		p.freeSlots = append(p.freeSlots, at(p.stack, p.slots*p.vectors.size))
		p.slots++
	}
	v.home = p.freeSlots[0]
	v.spilled = true
	p.freeSlots = p.freeSlots[1:]
	p.plan(p.vectors.move, p.register(v), v.home)
}

func (p *program) releaseSlots(now int, values []*value) {
	for _, v := range values {
		if v.uses[len(v.uses)-1] == now && v.spilled {
			p.freeSlots = append(p.freeSlots, v.home)
			v.spilled = false
		}
	}
}
