package halyard.fakeruntime;

import halyard.runtime.Worker;
import java.util.ArrayDeque;

/** Runs each task at one moment of its drawn duration, and hands its {@code then} to the loop at the end. */
final class FakeWorker extends Inlet implements Worker {
    private static final int MAX_CHANGES_WHILE_DYING = 4;

    private final FakeLoop loop;
    private final String name;
    private final Timeline.Alarm alarm;
    private final ArrayDeque<Job> jobs = new ArrayDeque<>();
    private final ArrayDeque<Runnable> finished = new ArrayDeque<>();
    private boolean taskHasRun;
    private boolean frozen;
    private long endNs;

    private record Job(Runnable task, Runnable then) {}

    FakeWorker(FakeLoop loop, String name) {
        this.loop = loop;
        this.name = name;
        alarm = loop.world.timeline.newAlarm(this::step);
    }

    @Override
    public void run(Runnable task, Runnable then) {
        loop.requireOwnThread();
        jobs.add(new Job(task, then));
        if (jobs.size() == 1) {
            begin();
        }
    }

    @Override
    void deliver() {
        while (!finished.isEmpty() && loop.isAlive()) {
            finished.removeFirst().run();
        }
    }

    void resume() {
        if (frozen) {
            frozen = false;
            alarm.ringBy(loop.world.nowNs() + loop.drawTaskNs(name));
        }
    }

    /** The process dies: half the time, the running task first makes a few of its changes to the disk. */
    void interrupt(boolean powerFails) {
        if (!jobs.isEmpty() && !taskHasRun && loop.dice.nextBoolean()) {
            loop.world.dyingTask = new Fuse(loop.dice.nextInt(MAX_CHANGES_WHILE_DYING), powerFails);
            try {
                loop.runTask(jobs.getFirst().task);
            } finally {
                loop.world.dyingTask = null;
            }
        }
    }

    private void begin() {
        long durationNs = Math.max(1, loop.drawTaskNs(name));
        taskHasRun = false;
        endNs = loop.world.nowNs() + durationNs;
        alarm.ringBy(loop.world.nowNs() + loop.dice.nextLong(durationNs));
    }

    private void step() {
        if (!loop.isAlive() || loop.isPaused()) {
            frozen = true;
        } else if (!taskHasRun) {
            taskHasRun = true;
            alarm.ringBy(endNs);
            loop.runTask(jobs.getFirst().task);
        } else {
            finished.add(jobs.removeFirst().then);
            loop.post(this);
            if (!jobs.isEmpty()) {
                begin();
            }
        }
    }
}
