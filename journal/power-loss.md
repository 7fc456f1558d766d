# Domains through a real loss of power

**The question.** Do libvirt's domains keep every confirmed write, and one copy, when a host really loses its power and its unsynced data?

One machine cannot answer it. Its hosts share a kernel, so they share a page cache, file locks and a clock, and their power cut is our own idea of one: an ext4 image that is shut down.
No domain has ever moved between two kernels. The smallest fleet that can answer it has eight machines: four hosts, three controllers on etcd, and a storage server that also holds the operator.
