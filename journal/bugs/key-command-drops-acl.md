# A command that rewrote the venue file dropped its ACL

**Found by** the model tester of outside clients and tools.

**How it shows.** The file has mode 600 and an ACL that lets one more user write. After `halyard key add` that user is shut out, and the file's group may write.

**Cause.** The new file got only the old one's owner and mode. With an ACL, the mode's group bits are the ACL's mask. Two more faults had that root: a file with no ACL gained its
folder's default one, and renewed credentials went back to mode 600, which shut out a node that read them through a group or an ACL.

**Fix.** Every rewrite of an operator's file goes through `VenueFolder.replace`. Its draft now starts as a copy with all extended attributes, in a private folder that hands down no ACL (`Drafts`).
A secret that everybody could use still gets mode 600. Writing in place would keep everything, but a power cut could then leave half a file.

**Cost.** The file is written twice. [Hard links](hard-link-keeps-old-file.md) were fixed later.

**Test.** `FileAccessTest`, with `setfacl` and `getfacl`.
