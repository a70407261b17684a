# Stores the runs of an instrument on Windows (docs/instruments.md), as a scheduled task that starts
# at boot. Edit the values, and run this file as an administrator. Unregister-ScheduledTask removes the task.
#Requires -RunAsAdministrator
$ErrorActionPreference = 'Stop'

$taskName = 'chainstore-sync-sequencer-12'
$directory = 'D:\Runs'
$name = 'lab1/sequencer-12'
# If no file ends a run, replace --runs and --marker with --assume-complete.
$options = '--endpoints store01:7100,store02:7100 --runs --marker CopyComplete.txt'
# Holds chainstore.exe, ca.crt and token. Let only administrators and the task's account read the token.
$programDirectory = 'C:\Program Files\chainstore'
# An account that can read the directory and the token.
$account = Get-Credential -Message 'Account for chainstore sync'

# cmd.exe keeps the log. It repeats a failed command after a minute, except for the exit codes
# 2 and 5: an invalid argument or a name with other bytes needs a person.
$scriptPath = Join-Path $programDirectory "$taskName.cmd"
@"
@echo off
:retry
chainstore.exe sync "$directory" "$name" --watch --ca-file ca.crt --token-file token $options >>"%LocalAppData%\$taskName.log" 2>&1
for %%c in (0 2 5) do if %errorlevel%==%%c exit /b %%c
powershell.exe -NoProfile -Command Start-Sleep 60
goto retry
"@ | Set-Content -Encoding Oem $scriptPath

$task = @{
    TaskName = $taskName
    Action   = New-ScheduledTaskAction -Execute $scriptPath -WorkingDirectory $programDirectory
    Trigger  = New-ScheduledTaskTrigger -AtStartup
    # By default a task is stopped after 3 days, and on battery power.
    Settings = New-ScheduledTaskSettingsSet -ExecutionTimeLimit ([TimeSpan]::Zero) -AllowStartIfOnBatteries -DontStopIfGoingOnBatteries
    User     = $account.UserName
    Password = $account.GetNetworkCredential().Password
}
Register-ScheduledTask @task | Start-ScheduledTask
