# One tenant could use up every region id

**Found by.** Independent testing of the catalog.

**How it showed.** A tenant with a quota of 64 MiB made and deleted 3,641 regions a second. At that rate nobody could have made a region after 14 days.

**Cause.** Ids have 32 bits, are never reused, and went to whoever asked first.

**Fix.** Once half of the ids are gone, the catalog counts those that each tenant takes, and refuses a tenant that has taken as many as are left. So one tenant leaves a billion to the others, and each further one leaves half of the rest.
Some thirty tenants in turn could still have taken all. So the last 2^28 go only to tenants that have taken under 65,536 of that half, which is enough for as many tenants as a cluster may have.

Reusing ids was rejected: servers, disks and maps all take a low id that is missing for a deleted region. A limit on the rate would have to be about 14 a second to last ten years.
A cluster still makes no more than 2^32 regions in its life.

**Test.** `CatalogTest.NoTenantTakesTheLastRegionIdsFromTheOthers` and `NorDoManyTenantsInTurn`.

**Cost.** A cluster's only tenant gets three quarters of the ids.
