# C17: `image remove NAME` deleted a lab's assigned image

**Found by** an independent review by a model, of export and other commands.

**Symptom.** The command exited 0, and the lab kept booting its former image.

**Cause.** Only assignments with a version number prevented a removal.

**Fix.** The current version cannot be removed while a label is assigned its image by name. The check is in the command, so that stored
records evaluate as before. This costs nothing.

**Tests.** The fault case `image_remove_of_assigned_image`.
