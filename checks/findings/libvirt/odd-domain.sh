#!/bin/bash
# Two domains that libvirt runs without complaint and decant cannot move, beside an ordinary one.
. "$(dirname "$0")/lib/hosts.sh"
host a; host b
boot a odd "" "<metadata><app:x xmlns:app='urn:app'><y xsi:type='z'/></app:x></metadata>"
xml tab | sed 's|<name>tab|<name>t\&#9;ab|' >"$W/tab.xml"; v a create "$W/tab.xml" >/dev/null || fail create
boot a web
(fleet a b; await 60 listed web) || bug "the ordinary domain is not listed"
timeout 120 decant vm migrate web --to b && runs b web || bug "the ordinary domain cannot be moved"
decant host drain a --dry-run 2>&1 | tee "$W/plan"
grep -q "malformed" "$W/plan" && grep -q "control character" "$W/plan" || bug "a drain does not say why the others stay"
fine "the ordinary domain has moved, and the others block a drain with their reasons"
