# Three limits of graphs and optimizers that stay

| limit | why |
|---|---|
| A graph's arrays must not change during a call. | An ndarray announces no write, and only a block of a table is read atomically. So no reader can get several arrays as they were at one moment, short of a snapshot for each call. |
| A loop over `grad` reaches a table's rows only for operations that leave zero as it is. | The others need a gradient for every row of the table. They raise, so no step is lost. |
| A table with an optimizer's state can't have every odd width. | An extent's states must fill whole blocks of one length, so that they lie in their rows' shard. For a large prime width those blocks would hold 128 bytes each, and take 32 times the memory. Padding the states would end that, and needs a new stored layout, which has not been built. The call is refused before anything changes. |
