# S3's errors filled etcd

An independent test of outside services at 5ad347da found every node writing to etcd at each retry while S3 refused it. A failed load was reported again if its reason differed in more than digits, and S3's errors hold ids with letters.

To strip those ids would mend one service. Instead each reason must now stand four times as long as the last, from 4 s up to 15 minutes, unless the blame moves between the bundle and the machine. The cost is that `status` can show a reason that is that old.

Test: `a_reason_that_differs_each_time_is_not_reported_each_time`.
