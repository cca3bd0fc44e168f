package report

import (
	"math"
	"strconv"
)

// ticksWanted is roughly how many labels an axis gets.
const ticksWanted = 6

// axis maps values to pixels.
type axis struct {
	low, high   float64
	first, last float64 // the pixels of low and high
	log         bool
}

// widen moves the ends out to round numbers.
func (a axis) widen() axis {
	if a.log {
		a.low = math.Pow(10, math.Floor(math.Log10(a.low)))
		a.high = max(math.Pow(10, math.Ceil(math.Log10(a.high))), 10*a.low)
		return a
	}
	step := a.step()
	a.low = math.Floor(a.low/step) * step
	a.high = math.Ceil(a.high/step) * step
	return a
}

// pixel puts a value that is off the scale, even an infinite one, on its edge.
func (a axis) pixel(value float64) float64 {
	value = min(max(value, a.low), a.high)
	share := (value - a.low) / (a.high - a.low)
	if a.log {
		share = math.Log(value/a.low) / math.Log(a.high/a.low)
	}
	return a.first + share*(a.last-a.first)
}

// step returns 1, 2 or 5 times a power of ten.
func (a axis) step() float64 {
	rough := (a.high - a.low) / ticksWanted
	power := math.Pow(10, math.Floor(math.Log10(rough)))
	for _, multiple := range []float64{1, 2, 5} {
		if 1.3*multiple*power >= rough {
			return multiple * power
		}
	}
	return 10 * power
}

func (a axis) ticks() (values []float64) {
	const rounding = 1e-9
	if a.log {
		for value := a.low; value <= a.high*(1+rounding); value *= 10 {
			values = append(values, value)
		}
		return values
	}
	step := a.step()
	for n := int(math.Ceil(a.low/step - rounding)); float64(n) <= a.high/step+rounding; n++ {
		values = append(values, float64(n)*step)
	}
	return values
}

// short writes 2500000 as 2.5M.
func short(value float64) string {
	suffix := ""
	if math.Abs(value) >= 10_000 {
		for _, larger := range []string{"k", "M", "G", "T"} {
			if math.Abs(value) >= 1000 {
				value = value / 1000
				suffix = larger
			}
		}
	}
	return strconv.FormatFloat(value, 'g', 6, 64) + suffix
}
