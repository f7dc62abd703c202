# A restore left another tenant's optimizer with its later state

**Found by.** Independent testing of checkpoints and restores.

**How it showed.** One tenant trained a table and another restored it. The rows went back, but Adam's moments did not, so the next step moved every row.

**Cause.** A tenant lists only its own states, and nothing said that there were others.

**Fix.** The catalog says whether another tenant that may write the table has a state for it. Checkpoints and restores then refuse the table.

**Test.** `test_no_tenant_restores_rows_and_leaves_anothers_states`.

**Cost.** Only the tenant that trains a table can keep its checkpoints, and nobody can while two train it. Revoking the other's grant to write lifts the refusal. The owner's restore has since come to [delete such states](restores-and-other-tenants.md) instead.
