# Turns some rows of a generated events.csv into the other kinds: see reliability.md.
BEGIN { FS = OFS = "," }
NR == 1 { print; next }
{ n = NR - 2; k = n % 3000; early = $1 < 230e6 }
early && k == 1    { $2 = "deposit"; $3 = 0; $5 = n % 6000 == 1 ? $4 : 4000000 + int(n / 6000) }
early && k == 501  { $2 = "force-pay"; $3 = 0 }
early && k == 1001 { $2 = "force-burn"; $3 = 0; $5 = 0; forced = n }
k == 1501          { $2 = "burn"; $5 = 0 }
k == 2001 || n % 30000 == 2003 { refer("claim", n - k + 1501); $3 = 0 }
early && k == 2002 { refer("claim", forced); $3 = 0 }
n % 200 == 7       { refer("resend", n - 7) }
n % 2000 == 107 && n > 6e6 { refer("resend", n - 6000107) }
n % 200 == 13      { $2 = "forge" }
{ print }
function refer(kind, row) { $2 = kind; $4 = row; $5 = $6 = 0 }
