# Renewing certificates without stopping a VM

**The problem.** Certificates last two years, and a fleet's all expire together. Agents loaded theirs once, at start.

| option | for | against |
| --- | --- | --- |
| Restart the agent | Needs no code: guests outlive it. | Fails every migration that is not yet committed, and stalls a guest in postcopy. |
| Reload on `SIGHUP` | Familiar. | One more step on 400 hosts. Forgetting it shows only when the old certificate expires, while the files on disk look fine. |
| Watch with inotify | No work for each connection. | A thread, and renames and symbolic links need care. |
| Look at the files at each new connection | No step and no thread. | Three small reads for each handshake. Their cost was not measured. |

We chose the last. Open connections are not touched, so no migration notices. The contents are compared, not the dates, since
`cp -p` keeps a date and `chown` can make a file readable without changing it.

`scp` writes the three files one after another, so a daemon may see a new certificate with the old key. New files are taken up only if
the key matches, the certificate is valid now and it names the same holder; otherwise the old one stays, with one warning.

**An expired certificate does not keep an agent from starting.** Refusing would give the clearest error, but an agent that restarts may have
a paused guest to resume, and expiry comes with time alone, with no one having changed anything. So it logs an error, starts, and heals
when the files are renewed. The controller shows the reason in `host list`.

**Replacing the authority.** Cross-signing would save one round of copying, but needs chains, and a stolen key stays trusted until a last
round anyway. So `ca.pem` simply holds old and new for a while: trust both, renew, trust one. The last step is refused while a certificate
in the directory still needs the old one.

Its test found a poor error. In TLS 1.3 a client finishes its handshake before the server has judged it, so a refused certificate showed as
"channel closed". Until then both ends had always had the same `ca.pem`, and a client could judge its own certificate first. The doctor now
waits for the server's verdict, and other commands point to the doctor.
