# Bug 532: no quota counted the retry records

Each client ID that writes leaves a record and a page of results for 10 minutes. A tenant that draws a new ID for each write could add about 100 bytes for each, at the monitors' whole write rate.

**Fix.** Each page is charged to the certificate name of its first write. A name may have one page for each 512 bytes of its quota, and at least 32,768. A write that would add a page beyond that is refused and stores nothing.
A retry finds its result first, and a client that moves on to its next page deletes the previous one, so neither is refused.

| Option | Verdict |
| --- | --- |
| Charge the client's record | Not built. One client can keep 4,096 pages |
| Charge the allowance of the stored results | Not built. Its minimum of 2 MiB is seven new clients a second, which a shell loop reaches, and it would then refuse transactions with gets |
| Expire the oldest records early | Not built. The expiry floor is common to all tenants, so their retries would fail |

It costs a tenant two more records for 32 writes.

**Tests.** `RetryRecordsOfEverNewClientsCountForTheirTenantUntilTheyExpire`, and the simulator's check of the totals.
