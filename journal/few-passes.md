# A refresh in few passes

[On 48 machines](where-the-time-goes.md) a refresh in a load took 2.5 to 5 us a cell. `fit_study --seal` now counts the passes over sealed files, by the bytes that are read.

| Five members, the standard stream | Passes before | Now |
|---|---|---|
| A load of 32M cells, in which `settle` ran | 22 | 10 |
| A load of 63M cells, with a lift | 22 | 13 |

The runs before had slabs as small, for their cells, as those of a large tensor.
