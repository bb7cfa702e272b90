# Rare classes: keep them, or rebuild nothing

**Problem.** Yahoo's open_nsfw flags 13 to 17 of our 4,000 photos. `train` reported 99.9% agreement for it, where always
saying "safe" scores 99.6%, and its reconstructions kept a flag 12% of the time, at a confidence of 0.95 or more.

## Four causes, all one mistake
Every choice was made on the average photo.

| What was chosen | How it went wrong | Now |
|---|---|---|
| The held-out photos | A random 1,000 held three or four flags, and the test of a size was those. | The other photos are searched for any class that is 20 times rarer than the commonest, and up to 40 of each are held out too. |
| The sizes | All tied near 100%, so the cheapest won: a crop of 120 or 184 pixels. | They are ranked with each class counting alike, once it has ten photos. Confidence is fitted with the same weights. |
| The decoder's `discount` | With two classes, a flag shares its place with a sibling's "safe". A discount of 300 divided every flag by 301, and won by removing false ones. | It is tried only if no class has over a tenth of the photos. |
| The quantiser's ranges | We had not foreseen this one. Our own test model lost **every** flag in int8, even on whole photos, as no photo that set the ranges had one. | Up to 16 of the rare photos set them too. |

## The floor
The mean over classes is a poor floor: with two classes, losing four flags in five still scores 60%. A floor for each class is worse, as among a
thousand classes some always fall below it by chance. So we take the mean over all classes but the commonest, and it must reach 80% of the size's
plain agreement. It counts one more photo as lost, so three lucky flags prove nothing. For Lite0 on evenly spread photos it equals plain agreement, and nothing changes.

A number of members that has no such size in time gets whole photos, however long they take. If those fail too, the bundle has no parity model, and says why.

With `--channels bgr`, open_nsfw flags 13 of the 4,000 photos. Every smaller tile lost too many, so all four sizes are whole photos, and a full group takes 1.42 times the
model's time. `tailcut eval` on those same photos gave a balanced agreement of 96.1%, which is 12 flags of 13. (They also set the ranges and passed the floor, and we have no other flagged photos.)
An earlier run in RGB, on one core, found only two flags in the time that it had. It wrote no parity model, and said why.

## What went wrong, and what it costs
Our first rule ignored sizes below the floor of 60%, since they are never served. On the demo's photos one of those then beat every size that
erased a class, and the bundle was useless. Those photos are seven scenes, and their rare labels are near ties: a 192 crop agrees on 82% and keeps 59% of the uncommon labels.
We thought of excusing that, and did not, since a near tie is just what a borderline flag is. Such data now gets whole photos in every group.

## Not done
A frontend's live agreement still counts every query alike. It compares labels without knowing which they are, and at one flag in 300
a window of 256 checks holds one. A drift in the rare class alone would go unseen.
