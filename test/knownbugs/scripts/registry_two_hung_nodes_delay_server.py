"""A starting server needs longer to skip two hung registry nodes of five than P5's budget allows. --one has one hung node.

Listeners that never answer replace the nodes, so that those which the server selects first are the hung ones.
"""
import select, socket, sys, time

import harness

# The budget has 3 s for hung nodes, and its total is 0.5 s below P5's limit.
MAX_DELAY_SECONDS = 3.5

with harness.Cluster(27200, "--chains", "1") as cluster:
    listeners = [socket.create_server(("127.0.0.1", port)) for port in range(27250, 27255)]
    cluster.kill_nodes("server-0", "server-1", "server-2")
    command = cluster.nodes["server-0"]["command"]
    command[command.index("--registry"):command.index("--cluster-id")] = ["--registry=%s:%d" % listener.getsockname() for listener in listeners]
    cluster.start_nodes("server-0")
    connect_times, unused_listeners = [], list(listeners)
    for _ in range(2 if "--one" in sys.argv else 3):
        unused_listeners.remove(select.select(unused_listeners, [], [], 30)[0][0])
        connect_times.append(time.monotonic())
    delay = connect_times[-1] - connect_times[0]
    print(f"expected a connection to a further node within {MAX_DELAY_SECONDS} s, got it after {delay:.1f} s")
    sys.exit(int(delay > MAX_DELAY_SECONDS))
