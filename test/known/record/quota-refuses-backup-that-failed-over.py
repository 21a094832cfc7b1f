from common import *

with cluster(sites=2) as c:
    profile = host_with_quota(c, "web", 100 * MB)
    tree = random_tree(c.work / "tree", 70, MB)
    # Another host has these already, as it would an operating system, so they add nothing.
    shared = random_tree(c.work / "shared", 60, MB)
    c.backup(0, shared, "other", "--wait-for", "all")
    shutil.copytree(shared, tree / "zz-system")

    env = {**os.environ, "XDG_CACHE_HOME": str(c.work / "cache" / "web"), "MESHVAULT_PROFILE": str(profile)}
    if not CONTROL:
        def stored():
            return sum(f.stat().st_blocks * 512 for f in c.data(0, 0).rglob("*") if f.is_file())
        before = stored()
        first = subprocess.Popen(c.mesh.command(0, [PROGRAM, "--site", "s0", "backup", tree, "--limit-upload", "8M"]), env=env)
        c.undo.callback(first.kill)
        until("s0 has taken 45 MB", lambda: stored() - before > 45 * MB, 60)
        time.sleep(1)
        assert first.poll() is None
        first.kill()
    c.kill_site(0)
    tries = [c.call(1, "backup", tree, profile=profile, cache="web") for _ in range(2)]
    verdict(any(t.rc == 0 for t in tries), f"70 MB of new data under a quota of 100 MB, at s1 after s0 has died: {said(tries[0])}, and again: exit {tries[1].rc}")
