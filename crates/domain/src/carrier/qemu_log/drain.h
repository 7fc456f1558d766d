/* Part of log.c: lets the vhost-user disks and file systems finish their requests before QEMU stops their queues.
 *
 * QEMU stops its vCPUs, and then calls each device's handler, which stops its queues at once. qemu-storage-daemon
 * cannot complete a request after that: it gives up at the second, and the guest has lost its disk. So this
 * handler runs first. It looks each device and ring up anew, under QEMU's big lock, and keeps no pointer.
 * See journal/bug-pause-kills-a-busy-backend.md. */

#include <limits.h>
#include <time.h>

/* VIRTIO_QUEUE_MAX */
#define MAX_QUEUES 1024
/* Each of a split ring's halves has its index here. */
#define INDEX_OFFSET 2

/* For a queue's next completion, and for all. The agent fails the move if requests are left then. */
#define STALL_US 2000000
#define DRAIN_US 6000000
#define POLL_US 100

static void *(*add_state_handler)(void (*)(void *, bool, int), void *, int);
static int (*each_object)(void *, int (*)(void *, void *), void *);
static void *(*root_object)(void), *(*as_type)(void *, const char *);
static int (*entries_of)(void *, int), (*signal_notifier)(void *);
static uint64_t (*available_ring_of)(void *, int), (*used_ring_of)(void *, int);
static void *(*queue_of)(void *, int), *(*notifier_of)(void *);
static int (*read_memory)(void *, uint64_t, uint64_t, void *, uint64_t);
static void *guest_memory;

/* Only the session that has asked for it. */
static _Atomic bool wants_drain;

static void find_for_drain(void)
{
    add_state_handler = find("qemu_add_vm_change_state_handler_prio", NULL);
    each_object = find("object_child_foreach_recursive", NULL);
    root_object = find("object_get_root", NULL);
    as_type = find("object_dynamic_cast", NULL);
    entries_of = find("virtio_queue_get_num", NULL);
    available_ring_of = find("virtio_queue_get_avail_addr", NULL);
    used_ring_of = find("virtio_queue_get_used_addr", NULL);
    queue_of = find("virtio_get_queue", NULL);
    notifier_of = find("virtio_queue_get_host_notifier", NULL);
    signal_notifier = find("event_notifier_set", NULL);
    read_memory = find("address_space_read_full", NULL);
    guest_memory = find("address_space_memory", NULL);
}

static int64_t microseconds(void)
{
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

static uint16_t index_of(uint64_t ring)
{
    uint16_t index = 0;
    read_memory(guest_memory, ring + INDEX_OFFSET, 0, &index, sizeof index);
    return index;
}

static void drain_queue(void *device, int queue, int64_t deadline)
{
    uint64_t available = available_ring_of(device, queue), used = used_ring_of(device, queue);
    if (!available || !used)
        return;
    uint16_t made = index_of(available), completed = index_of(used);
    if (made == completed)
        return;
    /* A vCPU may have stopped between a request and its kick. */
    signal_notifier(notifier_of(queue_of(device, queue)));
    for (int64_t progress = microseconds(); made != completed; usleep(POLL_US)) {
        int64_t now = microseconds();
        uint16_t latest = index_of(used);
        if (latest != completed)
            completed = latest, progress = now;
        if (now > deadline || now > progress + STALL_US)
            return;
    }
}

/* The agent has refused any such device whose rings are packed, or are not at physical addresses. */
static int drain_device(void *object, void *deadline)
{
    if (as_type(object, "vhost-user-blk") || as_type(object, "vhost-user-fs-device"))
        for (int queue = 0; queue < MAX_QUEUES && entries_of(object, queue); queue++)
            drain_queue(object, queue, *(int64_t *)deadline);
    return 0;
}

static void on_state_change(void *unused, bool is_running, int state)
{
    int64_t deadline = microseconds() + DRAIN_US;
    if (!is_running && wants_drain)
        each_object(root_object(), drain_device, &deadline);
}

/* Call it under the big lock. At a stop, the handler with the highest priority is the first. */
static void drain_at_each_stop(void)
{
    static void *handler;
    if (!handler)
        handler = add_state_handler(on_state_change, NULL, INT_MAX);
    wants_drain = true;
}
