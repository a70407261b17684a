# Leads about disks that led to no change

A tester, a model, listed these without a reproduction. A second model judged them from the code, and ran nothing for them.

| Lead | Verdict |
| --- | --- |
| A lasting read error in one slot of a mark file keeps a seal provisional | Intended. The unreadable slot may have the highest mark, and the other is one write older. A damaged slot was read, so that is known to be lost. R12 says so |
| `status` advises mounting a disk that is mounted and unreadable | The advice has since got a sentence for I/O errors |
| A bad sector in the unused part of a recycled segment | [Fixed earlier](bugs/marks-unreadable-footer-keeps-seal-provisional.md) |
| A server whose only log disk is unread stays a member | Intended: its writes work, and [repair ends that state](bugs/marks-unread-disk-is-never-repaired.md). One whose disk hangs is now [removed](bugs/fill-1.md) |
| An old index file, restored under a catalog with more request IDs, leaves rows behind when it is archived | Possible. An index omits only the IDs that their writer has acknowledged, which it never retries, so no lookup reaches those rows. They cost their space until a rebuild |
| Invalid UTF-8 in the name of a listing | The client refuses it with `invalid_argument` |
| A returned older disk may let an index prove a false absence | Such a disk is [checked before it counts](bugs/suspect-returned-older-disk-counts-as-complete.md). The question of absence was not examined further |
