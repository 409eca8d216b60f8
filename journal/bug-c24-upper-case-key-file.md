# C24: A key file in upper case was refused

**Found by.** An independent review by a model (upgrade), as a lead that was reproduced later.

**Symptom.** Commands exited with code 2, although the format says that letter case does not matter.

**Cause.** The header was compared exactly.

**Fix.** The comparison ignores case.

**Cost.** None.

**Tests.** `ClusterKeyTest.LineEndsByteOrderMarkAndLetterCaseDoNotMatter`.
