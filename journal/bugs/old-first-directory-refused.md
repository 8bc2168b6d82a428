# A node did not start with an old copy of its first directory

An independent test of the core found it. A node's only directory had no set id, so a copy from before a second directory was added looked foreign.

Accepting a directory without an id would also accept that of another cluster. Every directory now gets the id at its first start, in the existing
format version 2. A copy that d310476 last used is still refused, with the advice to replace it by an empty directory.

Test: `DataDirectoriesTest.opensACopyOfTheFirstDirectoryFromBeforeASecondWasAdded`. Three expected texts of that class follow the new file content.
