# The guests that the lab and the tests boot in QEMU. They run `make -C guests` themselves.

OUT := ../target/guests

all: $(OUT)/metal.elf $(OUT)/replay.elf $(OUT)/disk.elf $(OUT)/inner.elf $(OUT)/linux.initrd $(OUT)/orphaned-locks.so

$(OUT)/metal.elf: PROGRAM := metal/work.c
$(OUT)/replay.elf: PROGRAM := metal/replay.c
$(OUT)/disk.elf: PROGRAM := metal/disk.c
$(OUT)/metal.elf $(OUT)/replay.elf $(OUT)/disk.elf: $(wildcard metal/*)
	mkdir -p $(OUT)
	$(CC) -O2 -Wall -Wextra -ffreestanding -nostdlib -static -fno-pie -no-pie -mgeneral-regs-only \
		-fno-stack-protector -fcf-protection=none -fno-asynchronous-unwind-tables \
		-Wl,--build-id=none,--no-warn-rwx-segments -T metal/layout.ld metal/start.S $(PROGRAM) -o $@

$(OUT)/inner.elf: inner/inner.c
	mkdir -p $(OUT)
	$(CC) -m32 -O1 -Wall -Wextra -Wno-main -ffreestanding -nostdlib -static -fno-pic -no-pie -fno-stack-protector \
		-fcf-protection=none -Wl,-N,-Ttext=0x100000,--build-id=none,--no-warn-rwx-segments $< -o $@

# For the libvirtd that starts them.
$(OUT)/orphaned-locks.so: orphaned-locks.c
	mkdir -p $(OUT)
	$(CC) -O2 -Wall -Wextra -shared -fPIC $< -o $@

# Also makes linux.kernel.
$(OUT)/linux.initrd: linux/build linux/init
	mkdir -p $(OUT)
	linux/build $(OUT)

# The Linux guest with drivers for emulated devices. Also makes devices.kernel.
.PHONY: devices
devices: $(OUT)/devices.initrd

$(OUT)/devices.initrd: devices/build devices/use devices/ring.c $(OUT)/linux.initrd $(OUT)/nested/initrd
	devices/build $(OUT)

# The machine that crates/nested boots. Making its initrd also makes its kernel and modules.
# With SUITE=bookworm, say, it has the kernel of that suite of Debian.
SUITE :=
NESTED := $(OUT)/nested$(SUITE:%=-%)
.PHONY: nested
nested: $(NESTED)/initrd $(NESTED)/move-pages

$(NESTED)/move-pages: nested/move-pages.c
	mkdir -p $(@D)
	$(CC) -O2 -Wall -Wextra $< -o $@

$(NESTED)/initrd: nested/build nested/init
	nested/build $(NESTED) $(SUITE)
