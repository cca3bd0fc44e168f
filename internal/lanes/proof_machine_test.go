package lanes

import (
	"crypto/rand"
	"fmt"
	"math/big"
	"math/bits"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var prime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

// word stands for whatever one lane of a register may hold, whatever the inputs.
//
// Modulo 2^64, each word is exactly a polynomial in the inputs and in the quotients that shifts and roundings produce.
// Wherever more than that matters, the bounds show what it is exactly. The shadow is that
// polynomial modulo p, with every unknown drawn at random. Polynomials of degree under 10 that differ
// have the same shadow with a chance below 2^-250, so equal shadows prove an identity.
type word struct {
	least, most, shadow *big.Int
	double              *double // in place of those, if a floating-point instruction wrote it
}

func exactly(n uint64) word {
	value := new(big.Int).SetUint64(n)
	return word{least: value, most: value, shadow: value}
}

func unknown(most uint64) word {
	shadow, _ := rand.Int(rand.Reader, prime)
	return word{least: new(big.Int), most: new(big.Int).SetUint64(most), shadow: shadow}
}

func plus(a, b *big.Int) *big.Int  { return new(big.Int).Add(a, b) }
func minus(a, b *big.Int) *big.Int { return new(big.Int).Sub(a, b) }
func times(a, b *big.Int) *big.Int { return new(big.Int).Mul(a, b) }
func residue(a *big.Int) *big.Int  { return new(big.Int).Mod(a, prime) }

func (a word) plus(b word) word {
	return word{least: plus(a.least, b.least), most: plus(a.most, b.most), shadow: residue(plus(a.shadow, b.shadow))}
}

func (a word) minus(b word) word {
	return word{least: minus(a.least, b.most), most: minus(a.most, b.least), shadow: residue(minus(a.shadow, b.shadow))}
}

func (a word) times(b word) word {
	insist(a.least.Sign() >= 0 && b.least.Sign() >= 0, "a factor that may be negative does not fit")
	return word{least: times(a.least, b.least), most: times(a.most, b.most), shadow: residue(times(a.shadow, b.shadow))}
}

// flaw is what the machine panics with, when it cannot vouch for a step.
type flaw string

func insist(holds bool, format string, arguments ...any) {
	if !holds {
		panic(flaw(fmt.Sprintf(format, arguments...)))
	}
}

// within returns what the register holds exactly. All that it may be must have wrapped round equally often.
func (a word) within(size int) word {
	wraps := new(big.Int).Rsh(a.least, 64)
	wraps.Lsh(wraps, 64)
	a = a.minus(word{least: wraps, most: wraps, shadow: residue(wraps)})
	insist(a.most.BitLen() <= size, "%#x to %#x does not fit in %d bits", a.least, a.most, size)
	return a
}

// machine runs assembly on words. Addresses and counters are plain numbers. It refuses any instruction that it does not know.
type machine struct {
	source    string
	line      string
	scalars   map[string]int // registers and parameters
	vectors   map[string][]word
	memory    map[int]word
	writable  map[int]bool
	constants map[string]word
	quotients map[string]*big.Int
	roundings map[string]word // what each product lost when it was last rounded
}

var dataLine = regexp.MustCompile(`^DATA (\S+)/8, \$(\w+)`)

func newMachine(source string) *machine {
	m := &machine{
		source: source, scalars: map[string]int{}, vectors: map[string][]word{}, memory: map[int]word{},
		writable: map[int]bool{}, constants: map[string]word{}, quotients: map[string]*big.Int{}, roundings: map[string]word{},
	}
	for line := range strings.Lines(source) {
		if match := dataLine.FindStringSubmatch(line); match != nil {
			m.constants[match[1]] = exactly(must(strconv.ParseUint(match[2], 0, 64)))
		}
	}
	return m
}

func number(text string) int64 {
	n, err := strconv.ParseInt(strings.TrimPrefix(text, "$"), 0, 64)
	insist(err == nil, "%q is no number", text)
	return n
}

// divide returns a's quotient by 2^size, and the remainder. One polynomial always has the same quotient.
func (m *machine) divide(a word, size int) (quotient, remainder word) {
	if a.most.BitLen() <= size {
		return exactly(0), a
	}
	name := a.shadow.Text(32) + "/" + strconv.Itoa(size)
	if m.quotients[name] == nil {
		m.quotients[name] = unknown(0).shadow
	}
	quotient = word{least: new(big.Int), most: new(big.Int).Rsh(a.most, uint(size)), shadow: m.quotients[name]}
	return quotient, word{least: new(big.Int), most: exactly(1<<size - 1).most, shadow: a.minus(quotient.times(exactly(1 << size))).shadow}
}

func (m *machine) allowWrites(address, size int) {
	for offset := 0; offset < size; offset += 8 {
		m.writable[address+offset] = true
	}
}

// call runs a function whose parameters are in m.scalars, with its frame at an address.
func (m *machine) call(name string, frame int) {
	_, text, found := strings.Cut(m.source, "TEXT ·"+name+"(SB), ")
	insist(found, "there is no %s", name)
	text, _, _ = strings.Cut(text, "\tRET\n")
	lines := strings.Split(text, "\n")
	frameSize, _, _ := strings.Cut(lines[0], "-")
	m.scalars["SP"] = frame
	m.allowWrites(frame, int(number(frameSize)))

	var last int // the result that the flags describe
	for next := 1; next < len(lines); next++ {
		m.line = lines[next]
		fields := strings.Fields(strings.ReplaceAll(m.line, ",", ""))
		if len(fields) == 0 || strings.HasSuffix(fields[0], ":") {
			continue
		}
		switch instruction, operands := fields[0], fields[1:]; instruction {
		case "MOVQ":
			m.scalars[operands[1]] = m.scalar(operands[0])
		case "LEAQ":
			m.scalars[operands[1]] = m.address(operands[0])
		case "ADDQ":
			last = m.scalar(operands[1]) + m.scalar(operands[0])
			m.scalars[operands[1]] = last
		case "ANDQ":
			last = m.scalar(operands[1]) & m.scalar(operands[0])
			m.scalars[operands[1]] = last
		case "DECQ":
			last = m.scalar(operands[0]) - 1
			m.scalars[operands[0]] = last
		case "JNZ":
			if last != 0 {
				next = slices.Index(lines, operands[0]+":")
			}
		case "VZEROUPPER":
			clear(m.vectors)
		default:
			m.vectorStep(instruction, operands)
		}
	}
	m.line = "RET"
}

func (m *machine) scalar(operand string) int {
	if operand[0] == '$' {
		return int(number(operand))
	}
	name, _, _ := strings.Cut(operand, "+") // vet checks a parameter's offset against its name
	value, set := m.scalars[name]
	insist(set, "%s is not set", name)
	return value
}

func (m *machine) address(operand string) int {
	offset, base, _ := strings.Cut(strings.TrimSuffix(operand, ")"), "(")
	if offset == "" {
		return m.scalar(base)
	}
	return m.scalar(base) + int(number(offset))
}

// lanesOf returns the lanes of a vector register, and 0 for any other operand.
func lanesOf(operand string) int { return map[byte]int{'Y': 4, 'Z': 8}[operand[0]] }

func (m *machine) read(operand string, lane int) word {
	if lanesOf(operand) > 0 {
		insist(lane < len(m.vectors[operand[1:]]), "%s is not set", operand)
		return m.vectors[operand[1:]][lane]
	}
	value, set := m.memory[m.address(operand)+8*lane]
	insist(set, "%s is not set, or out of bounds", operand)
	return value
}

func (m *machine) vectorStep(instruction string, operands []string) {
	out := operands[len(operands)-1]
	results := make([]word, max(lanesOf(operands[0]), lanesOf(out)))
	insist(len(results) > 0, "no vector register is named")
	for lane := range results {
		results[lane] = m.compute(instruction, operands, lane)
	}
	if lanesOf(out) > 0 {
		m.vectors[out[1:]] = results
		return
	}
	for lane, result := range results {
		insist(m.writable[m.address(out)+8*lane], "%s may not be written", out)
		m.memory[m.address(out)+8*lane] = result
	}
}

// compute is what each instruction does in one lane.
func (m *machine) compute(instruction string, operands []string, lane int) word {
	in := func(n int) word { return m.read(operands[n], lane).asInteger() }
	asDouble := func(n int) double { return m.read(operands[n], lane).asDouble() }
	switch instruction + "/" + strconv.Itoa(len(operands)) {
	case "VMOVDQU/2", "VMOVDQU64/2":
		return m.read(operands[0], lane)
	case "VSUBPD/3":
		return exactSum(asDouble(1), asDouble(0).negated())
	case "VFMADD231PD/3":
		return m.fuse(asDouble(1), asDouble(0), asDouble(2))
	case "VFMSUB231PD/3":
		return m.fuse(asDouble(1), asDouble(0), asDouble(2).negated())
	case "VPBROADCASTQ/2":
		constant, found := m.constants[operands[0]]
		insist(found, "%s is no constant", operands[0])
		return constant
	case "VPXORQ/3":
		insist(operands[0] == operands[1], "this does not clear a register")
		return exactly(0)
	case "VPADDQ/3":
		return in(1).plus(in(0))
	case "VPSUBQ/3":
		return in(1).minus(in(0))
	case "VPMULLQ/3":
		return in(1).times(in(0))
	case "VPMULUDQ/3":
		return in(1).within(32).times(in(0).within(32))
	case "VPMADD52LUQ/3":
		_, low := m.divide(in(1).within(52).times(in(0).within(52)), 52)
		return in(2).plus(low)
	case "VPMADD52HUQ/3":
		high, _ := m.divide(in(1).within(52).times(in(0).within(52)), 52)
		return in(2).plus(high)
	case "VPSLLQ/3":
		return in(1).times(exactly(1 << number(operands[0])))
	case "VPSRLQ/3":
		high, _ := m.divide(in(1).within(64), int(number(operands[0])))
		return high
	case "VPAND/3", "VPANDQ/3":
		for n := range 2 {
			if mask := in(n).most.Uint64(); in(n).most.IsUint64() && in(n).least.Cmp(in(n).most) == 0 && mask&(mask+1) == 0 {
				_, low := m.divide(in(1-n).within(64), bits.Len64(mask))
				return low
			}
		}
	}
	panic(flaw("the machine has no such instruction"))
}
