# Two limits of graphs and optimizers that stay

| limit | why |
|---|---|
| A graph's arrays must not change during a call. | An ndarray announces no write, and only a block of a table is read atomically. So no reader can get several arrays as they were at one moment, short of a snapshot for each call. |
| A loop over `grad` reaches a table's rows only for operations that leave zero as it is. | The others need a gradient for every row of the table. They raise, so no step is lost. |
