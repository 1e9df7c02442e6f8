"""Faults that befall two or more of five coordinators at once."""
from signal import SIGSTOP


def some(faults, count):
    """The root is usually among them."""
    names = faults.dice.sample(faults.c.coordinators, count)
    return names if faults.root in names or faults.dice.random() < 0.3 else [faults.root, *names[1:]]


def lose_disks(faults, names):
    for name in names:
        faults.dice.choice([faults.c.old_disk, faults.c.empty_disk])(name)


def two_disks(faults):
    names = some(faults, 2)
    faults.reboot(names, loses_disk=lambda _: lose_disks(faults, names))


def two_disks_in_a_blackout(faults):
    names = some(faults, 2)
    faults.reboot(list(faults.c.coordinators), loses_disk=lambda _: lose_disks(faults, names))


def two_disks_of_the_only_three(faults):
    """Two coordinators are cut off. Two of the three that have the latest changes then lose them, while the third is paused."""
    c = faults.c
    first, second, third, *behind = some(faults, 5)
    c.cut(behind, c.members)
    c.cut(c.members, behind)
    faults.wait(1, 3)
    c.signal(third, SIGSTOP)
    faults.reboot([first, second], loses_disk=lambda _: (lose_disks(faults, [first, second]), c.heal()))
    faults.wait(2, 4)
    faults.wake_all()


def two_away(faults):
    """The other three must go on."""
    names = some(faults, 2)
    faults.c.kill(*names)
    faults.hold("two-away", faults.run.hosts)
    faults.c.start(*names)


def many_kills(faults):
    names = some(faults, faults.dice.randint(3, 5))
    faults.c.kill(*names)
    for name in names:
        faults.wait(0.01, 0.7)
        faults.c.start(name)


FAULTS = {each.__name__.replace("_", "-"): each
          for each in (two_disks, two_disks_in_a_blackout, two_disks_of_the_only_three, two_away, many_kills)}
