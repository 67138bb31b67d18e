# The loader held back freezing, and failed in ordinary databases

**Found by** a model tester.

| how it showed | cause | fix |
| --- | --- | --- |
| No vacuum lowered the database's age while it ran. | Two temporary tables lasted as long as its connection. | Rows come as a statement's parameter. Only a cut has temporary tables, for one transaction. |
| It exited at every start where all tables are published. | Three tables had no replica identity. | Each has one. |
| It exited after a column was added to `fills`. | `COPY` and `INSERT` named no columns. | They do. |
| It refused an empty schema. | It always made one. | It makes only what is missing. |

**Test.** `test_it_holds_back_no_vacuum_and_bears_what_administrators_do`.
