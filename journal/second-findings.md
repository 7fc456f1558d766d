# The findings against a9b7608, and their tests

A review from outside found no wrong page in a9b7608, but eight ways to lose or hang a VM with both hosts alive, a throttle that could
break a guest's disk, and ways for one host or one guest to stop the others. This page lists each finding, its fix, and the test that holds it.

## Connections

| ID | what went wrong | fix | test, and how it fails on a9b7608 |
| --- | --- | --- | --- |

## The guest's disks and the throttle

| ID | what went wrong | fix | test, and how it fails on a9b7608 |
| --- | --- | --- | --- |

## One host against the others

| ID | what went wrong | fix | test, and how it fails on a9b7608 |
| --- | --- | --- | --- |

## One guest against the others

| ID | what went wrong | fix | test, and how it fails on a9b7608 |
| --- | --- | --- | --- |

## The lab's checks

| ID | what went wrong | fix | test, and how it fails on a9b7608 |
| --- | --- | --- | --- |

## The engine's tests

| ID | what went wrong | fix | test, and how it fails on a9b7608 |
| --- | --- | --- | --- |
