# A change that was sent again guessed what its first try had done

**Found by.** Independent testing of the catalog, with a controller killed during a call.

**How it showed.** One renaming took effect twice, and the second time deleted a table that another node had stored meanwhile.
A deletion and another node's renaming of the same name both succeeded, and the region lived on.

**Cause.** The repeat looked at the catalog for signs of its first try. Later changes can remove those signs, or forge them. Operators' changes had the same fault: a repeated grant could undo a revocation.

**Fix.** A deletion, a renaming and every operator's change carry a random id, and their result is committed with them. A repeat gets that result.
The last 32,768 results are kept. The caller says how many there had been before its first try, so a repeat that comes later than that is told that the outcome is unknown. No clock is involved.
Creation, publication and growth go by a region's id, which is never reused, and so need no receipt.

**Test.** `RepeatsTest`, and `CatalogTest.AReceiptThatIsForgottenIsNotTakenForAChangeThatWasNeverMade`.

**Cost.** Up to 1,024 more keys in etcd, of 360 bytes each, and one more in each such commit. An operator's command makes one more call.
