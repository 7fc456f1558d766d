# Copies to the network

Such copies are now refused: [GU13](bug-gu13-copy-over-data.md) says why.

## The problem

`--copy-storage-all` has libvirt copy every writable disk to whatever the destination's XML names. On the network, that may be a new image, someone's data, or the disk itself.
decant took all three for the last, and so [skipped a copy](bugs-of-deleted-code.md#copies-to-network-images), [let a disk be copied onto itself](bug-st2-network-disk-onto-itself.md), and [refused a sound copy](bugs-of-deleted-code.md#copies-to-network-images).

## The options

| option | verdict |
| --- | --- |
| Refuse every such copy | It is how a cloud moves a disk to other storage, and the only way for a disk that its own host serves. |
| Copy if the proof of sharing fails | A failed proof shows no difference: a server may have two addresses, and an image two names. |
| **Copy only into a blank place** | Chosen. It is the rule for devices, which cannot be set aside either. |

The XML decides what is meant: the same name on the same server is the disk itself, and anything else is a place. A wrong guess only refuses the move, since the first must pass the proof and the second be blank.
A place that has the disk's own name on another server could still be the disk, if that is blank too. So the source's must then be seen to hold data.

## The cost

`qemu-img` reads the place, with the secret that the XML names. libvirt gives out no private secret, and decant has no certificates for NBD over TLS, so those copies are refused. So are those to any other protocol.
