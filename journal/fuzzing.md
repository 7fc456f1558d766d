# Fuzzing: oracles, on stable Rust

## The problem

The decoders are safe Rust, so "does not crash" is nearly free, and would say little about a stale page or a second copy. Each target therefore asserts
what its caller relies on (`docs/security.md` lists them), and runs under an allocator that counts.

## Options

- **Nightly with AddressSanitizer.** It finds nothing in safe code that a panic does not, and needs a second toolchain. Its `-malloc_limit_mb` is the one
  thing we lose, and the counting allocator is stricter: 2 MiB. The `unsafe` in `crates/memory` is not fuzzed; it checks its own bounds.
- **Whole engines over sockets.** It needs root and threads, and a finding would not replay. The stage is generic over its memory, so the fuzzer gives the
  real stage a memory that checks every call. `nonsense.rs` covers the sockets and the drivers with chosen frames only.
- **A corpus in the repository.** It rots when the format changes, as the format did while the targets were being written. Seeds come from the real encoders
  instead, and `make test` fails if one is refused.

## Ten minutes each

One core each on a busy machine, after compression was added; all but `compression` went on from the corpus of a 30 s trial. **No finding.** Edges and
features are libFuzzer's counts, dependencies included; we have no figure for lines.

To see that each target can find something, we planted one bug for each and ran from the seeds alone. All eight were found.

| target | executions | edges | features | planted bug | found after about |
| --- | --- | --- | --- | --- | --- |
| `frame` | 159,530,296 | 114 | 272 | a reserved field may be 1 | 900 executions |
| `pages` | 286,410,885 | 110 | 243 | a run may end one page past the guest | 50 |
| `compression` | 1,017,385 | 185 | 667 | a very short body shows bytes of the one before | 3,000 |
| `message` | 176,100,553 | 520 | 1,246 | a bitmap may have one bit past the guest | 96,000 |
| `handshake` | 30,470,417 | 1,820 | 5,928 | the oversized refusal of `hostile-peers.md`, put back | 82,000 |
| `attach` | 6,904,103 | 187 | 1,122 | a guest may resume without its state | 2,300 |
| `stage` | 1,486,102 | 371 | 2,609 | a recovered page passes for blank | 32,000 |
| `handover` | 80,784,679 | 123 | 579 | a cancel resumes a committed source | 1,300 |

## What writing them found

The attach protocol had a `decode` that only tests called. The `read` that agents call allocated the claimed length, up to 64 MiB, before any of the body
came. `decode` is gone, and `read` grows with what arrives.

## TLS records, against rustls

The `tls` target came later. It seals and opens each record twice under one key, with the engine's code and with rustls's cipher, and compares. The input is
the plaintext, since a fuzzer could never forge a tag. It has run on 5 million random changes to its seeds, and not yet under libFuzzer.

The 20,000 changes of `make test` find each of five planted bugs: a nonce that is used again, padding that is kept, a header that is not authenticated,
a handshake message taken for data, and an alert's two bytes swapped. They also find one real difference. The engine bounds a record but not its plaintext,
so it takes up to 239 bytes more than RFC 8446 allows. That fit the reader's buffers and needed the key. It is refused now.
