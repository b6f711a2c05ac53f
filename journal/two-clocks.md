# Two clocks for expiry

## The problem

Up to 0.7.0, traffic alone moved the window and the history. [Weighing](weighing-expiry.md) and [a higher bar for gaps](gaps-and-pressure.md) made a few misdated rows harmless, but
enough of them still deleted everything: two misdated hours of 200 rows expired ten real ones (`misdated_rows_expire_history`). No bar can mend that. Logs of March that follow logs of
January, and January's sensor with a wrong date, are the same rows in the same order.

## The rule

What differs between the two is known only to the operator, or stops mattering with time. So a bin before a gap goes only when it has been stored for the span's length by the nodes' clocks, or on
`tidecp expire`. For a live feed both clocks agree, so it loses nothing by this.

`engine/window/traffic.cc` still says where the traffic would put each end. `gaps.cc` then holds that end back. The root notes each bin's first arrival in the ledger (`arrival_book.h`) when it checks the window,
with whether the bin has traffic or only strays. The gaps are worked out from that book at each check.

It removed three weights for gaps, the rule by which a resumed feed replaced bin for bin, and the reading of packs' contents before each deletion.

## Options

These were weighed on paper, against cases that are now in `traffic_test.cc`. Only the last of each was built.

| Question | Option | Why it lost |
|---|---|---|
| Does the window wait too? | No, since filing deletes nothing | With the weights gone, strays of 0.2% of a bin would carry it to their date, and the real feed would be stored but never modelled |
| | Yes, and under lack of memory it files its oldest bins one at a time | Chosen. A load with a gap goes on without the operator, as long as the disk lasts |
| Where are gaps kept? | Only those ahead of the span's end count | A young history crosses a gap for free. The misdated rows then go on unbroken, and delete the real ones |
| | One stored time, the far side of the last gap | Logs that are sent side by side make gaps that are filled a moment later. Each would hold the load for a day |
| | Worked out from the bins in the book | Chosen. Before the book's first traffic, the history's packs stand in for it |
| Who notes an arrival? | The leader, from a stripe's first and last times | One stray of 1970 marks every bin since as arrived |
| | The node that takes a batch | A thousand proposals at the start of each hour, on the path of the acknowledgement |
| | The root, at its check | Chosen. It is late by seconds, which only keeps a bin longer |
| What does `expire` do? | It deletes all before that time | `--before 0h` would empty a healthy cluster |
| | It lifts the wait, and retention does the rest | Chosen |

## What I first got wrong

- **A collector whose clock is behind.** Bins go in order, and the oldest bin of such a collector is always young. If it was there before the first window, it would have held a live feed's bins for ever. So a run of traffic that arrived
  on time, and has lasted for the span's length, takes the older bins with it. `ACollectorWhoseClockIsBehindDoesNotHoldUpALiveFeed` shows it.
- **One row of 1970** at the top of a log made a gap before all real traffic. Under ten cells in all now make none.
- **The history could not end after the window.** So `expire` with a time in the middle of the history did nothing while the window waited.

## What a second reader broke

A model that had not written this read the code, guessed five failures, and saw each on the real programs.

| Case | What happened | Cause and fix |
|---|---|---|
| 0.7.0 held 30 hours, and one misdated hour had taken its window across. It was upgraded | All 30 were deleted within 8 s, which 0.7.0 had kept | The book knew only the misdated hour, so there was no gap. Packs now give the traffic before the book's first |
| Hour 90 came first, then hours 0 to 11 as late rows, then 91 to 129 | Hours 0 to 11 were deleted | The same: late rows never had traffic in the book |
| A history of 100 hours had room for a gap, and was shortened to 10 | The ledger counted back from the far side, and deleted before any check | A change of retention now keeps the start, and the root moves it, as it does the window's |
| A live feed was upgraded, and then paused for three bins | It kept 22 bins for 15. At 720 hours, any outage in the first month would have stopped expiry for the rest of it | All bins looked new. If rows dated now would continue the traffic at the book's first note, its bins count from their own time |
| Twelve scattered strays came before a load | There was no window, without which a full cluster can file nothing | The window now ends at the first bin that waits |

Keeping the start first moved the end from which a longer window counts back, which an old test of the ledger caught.
Noting each bin of every pack as traffic lost on paper. A pack that spans a gap would close it, and logs sent in any order would leave gaps in the book that are none.
An idle cluster of three that waits at a gap made no version in 20 s, and used 0.57 s of processor time, against 0.60 s with no gap.

## What cannot be decided

Misdated rows with no gap before them. A cluster holds hours 0 to 11, and gets hours 12 to 30 within a minute. If they are the next day's logs, hours 0 to 20 must go, or a load of a month would need the memory of a month.
If they are hour 11 again from a sensor whose clock runs fast, nothing should go. The batches are byte for byte the same. On a live feed the nodes' clocks stop such rows.

The second reader agrees. With the same batches at the same moments, no rule can give both answers. Waiting for the clocks there too would be safe, but would end retention for every load.

A gap inside one pack or batch of late rows was first left unseen too. [It can be decided](bugs/gap_among_late_rows_goes_unseen.md), from the packs' contents.
