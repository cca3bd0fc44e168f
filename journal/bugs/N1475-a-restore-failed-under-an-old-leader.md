# N1475: `members restored` did not say why it failed under an old leader

In an internal review of upgrades, one replica of three ran `a67a205`, and led. The command failed after 30 s each time, and pointed to a list that showed all well. The gateways were stopped meanwhile.

That release lacks the call, and the command retried every error. It now refuses at once with `not_upgraded`, and names the leader and both remedies.
`TestARestoreNamesTheLeaderThatCannotRecordIt` shows it.
