// Package gate is a fare gate: all of one but its scanner and its barrier.
//
// A [Gate] checks a [RideCode], asks the operator to admit it, and syncs a journal before it opens.
// With no verdict in time it opens at the agency's risk, for a rider in good standing and within
// the agency's [Limits], and settles the fare later. It learns the agency's file and the standing
// from a [Bulletin], which any number of gates in a process may share, and it hands its journal to
// the agency's [Office]. It starts, and goes on, with no network.
//
// Every path keeps three rules (journal/decisions/335 and 336):
//
//  1. A charge ends in one passage or one refund, and a debt needs a passage. So [Passed] is written
//     when, and only when, the barrier or the page has the verdict. Until then the same ticket gets
//     the same verdict, unless the operator has since refused it.
//     Once it has expired it opens nothing, since the office may have refunded it.
//  2. One order opens one gate once, whichever try it is.
//  3. A gate opens at risk only because the operator is failing, never because of what a ticket says.
//
// docs/gates.md says how to run one, and docs/fares.md and README.md specify the formats.
package gate
